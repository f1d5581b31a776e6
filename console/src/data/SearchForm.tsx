import { Autocomplete, Button, CloseButton, Group, NativeSelect, Paper, Stack, Text, TextInput } from "@mantine/core";
import { ListFilter, Search as SearchIcon } from "lucide-react";
import { useState, type ReactNode } from "react";

import { submitLink } from "../api/hooks";
import type { Tenant } from "../api/types";
import { Identifier } from "../components/Identifier";
import { createTenantLink } from "../route";
import { ConditionInputs, SUGGESTION_PROPS } from "./ConditionInputs";
import { ANY_TYPE, encodeSearch, type Search } from "./search";

const MATCH_OPTIONS = [
  { value: "any", label: "Any word" },
  { value: "all", label: "All words" },
  { value: "phrase", label: "Phrase" },
];
const DIRECTION_OPTIONS = [
  { value: "asc", label: "Ascending" },
  { value: "desc", label: "Descending" },
];
const EMPTY_CONDITION = { field: "", operator: "$eq", type: ANY_TYPE, value: "" };

interface SearchFormProps {
  tenant: Tenant;
  initialSearch: Search;
  fieldPaths: string[];
}

export function SearchForm({ tenant, initialSearch, fieldPaths }: SearchFormProps): ReactNode {
  const [search, setSearch] = useState(initialSearch);
  const { conditions } = search;
  const textFields = Object.keys(tenant.schema.text);
  const updateSearch = (change: Partial<Search>): void => setSearch({ ...search, ...change });
  const submitSearch = (change: Partial<Search> = {}): void =>
    submitLink(tenant.name, createTenantLink(tenant.name, "rows", encodeSearch({ ...search, ...change })));
  return (
    <Paper
      component="form"
      role="search"
      withBorder
      p="md"
      onSubmit={(event) => {
        event.preventDefault();
        submitSearch();
      }}
    >
      <Stack gap="xs">
        {search.vectorField ? (
          <Group gap="xs">
            <Text size="sm">
              Rows similar to <Identifier text={search.similarTo} /> by <Identifier text={search.vectorField} />
            </Text>
            <CloseButton
              aria-label="Clear the similarity search"
              onClick={() => submitSearch({ similarTo: "", vectorField: "" })}
            />
          </Group>
        ) : (
          textFields.length > 0 && (
            <Group gap="xs">
              <TextInput
                aria-label="Search text"
                placeholder="Search the full text"
                flex="1 1 240px"
                leftSection={<SearchIcon size={16} />}
                value={search.text}
                onChange={(event) => updateSearch({ text: event.target.value })}
              />
              <NativeSelect
                aria-label="Text field"
                data={[{ value: "", label: "All text fields" }, ...textFields]}
                value={search.textField}
                onChange={(event) => updateSearch({ textField: event.target.value })}
              />
              <NativeSelect
                aria-label="Match"
                data={MATCH_OPTIONS}
                value={search.match}
                onChange={(event) => updateSearch({ match: event.target.value })}
              />
            </Group>
          )
        )}
        {conditions.map((condition, index) => (
          <ConditionInputs
            key={index}
            condition={condition}
            fieldPaths={fieldPaths}
            onChange={(changed) => updateSearch({ conditions: conditions.with(index, changed) })}
            onRemove={() => updateSearch({ conditions: conditions.toSpliced(index, 1) })}
          />
        ))}
        <Group gap="xs">
          <Button
            variant="default"
            leftSection={<ListFilter size={16} />}
            onClick={() => updateSearch({ conditions: [...conditions, EMPTY_CONDITION] })}
          >
            Add filter
          </Button>
          {!search.text && !search.vectorField && (
            <>
              <Autocomplete
                {...SUGGESTION_PROPS}
                aria-label="Order by"
                placeholder="Order by field"
                data={fieldPaths}
                value={search.orderBy}
                onChange={(orderBy) => updateSearch({ orderBy })}
              />
              {search.orderBy && (
                <NativeSelect
                  aria-label="Direction"
                  data={DIRECTION_OPTIONS}
                  value={search.direction}
                  onChange={(event) => updateSearch({ direction: event.target.value })}
                />
              )}
            </>
          )}
          <Button type="submit" ml="auto">
            Search
          </Button>
        </Group>
      </Stack>
    </Paper>
  );
}
