import { Autocomplete } from "@mantine/core";
import { Search } from "lucide-react";
import { memo, useState, type ReactNode } from "react";

import { useTenantList } from "../api/hooks";
import { createTenantLink, openLink } from "../route";

const MAX_SUGGESTION_COUNT = 10;

/** Returns the names that contain `search` in any letter case: the equal one, those that start with it, and the others. */
export function findMatches(names: string[], search: string): string[] {
  const [term, lowercaseTerm] = [search.trim(), search.trim().toLowerCase()];
  const getRank = (name: string): number =>
    [name === term, name.length === term.length, name.toLowerCase().startsWith(lowercaseTerm), true].indexOf(true);
  return names
    .filter((name) => name.toLowerCase().includes(lowercaseTerm))
    .sort((left, right) => getRank(left) - getRank(right));
}

/** Opens a tenant from any page, by a part of its name. */
export const TenantFinder = memo(function TenantFinder(): ReactNode {
  const list = useTenantList();
  // A new key empties the input.
  const [selectionCount, setSelectionCount] = useState(0);
  const openTenant = (name: string): void => {
    setSelectionCount(selectionCount + 1);
    openLink(createTenantLink(name));
  };
  // Until the list has been fetched again, it may lack the typed name and have one that contains it.
  const submitSearch = async (form: FormData): Promise<void> => {
    const search = String(form.get("search")).trim();
    if (!search) return;
    const { data } =
      !list.isFetching || list.data?.names.includes(search) ? list : await list.refetch({ cancelRefetch: false });
    const names = [...(data?.names ?? []), ...(data?.deletedTenants ?? []).map(({ name }) => name)];
    openTenant(findMatches(names, search)[0] ?? encodeURIComponent(search));
  };
  return (
    <form
      className="tenant-finder"
      onSubmit={(event) => {
        event.preventDefault();
        void submitSearch(new FormData(event.currentTarget));
      }}
    >
      <Autocomplete
        key={selectionCount}
        aria-label="Go to tenant"
        placeholder="Go to tenant"
        leftSection={<Search size={16} />}
        data={list.data?.names}
        filter={({ search }) =>
          findMatches(list.data?.names ?? [], search)
            .slice(0, MAX_SUGGESTION_COUNT)
            .map((name) => ({ value: name, label: name }))
        }
        withScrollArea={false}
        autoCapitalize="none"
        name="search"
        onFocus={() => list.refetch({ cancelRefetch: false })}
        onOptionSubmit={openTenant}
      />
    </form>
  );
});
