import { Autocomplete } from "@mantine/core";
import { Search } from "lucide-react";
import { memo, useState, type ReactNode } from "react";

import { useTenantNames } from "../api/hooks";
import { createTenantLink, openLink } from "../route";

const MAX_SUGGESTION_COUNT = 10;

/** Opens a tenant from any page, by a part of its name. */
export const TenantFinder = memo(function TenantFinder(): ReactNode {
  const names = useTenantNames();
  // A new key empties the input.
  const [selectionCount, setSelectionCount] = useState(0);
  return (
    <Autocomplete
      key={selectionCount}
      aria-label="Go to tenant"
      placeholder="Go to tenant"
      my="sm"
      leftSection={<Search size={16} />}
      data={names.data}
      limit={MAX_SUGGESTION_COUNT}
      withScrollArea={false}
      selectFirstOptionOnChange
      onFocus={() => names.refetch({ cancelRefetch: false })}
      onOptionSubmit={(name) => {
        setSelectionCount(selectionCount + 1);
        openLink(createTenantLink(name));
      }}
    />
  );
});
