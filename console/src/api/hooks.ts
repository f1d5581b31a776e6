// Each reply is cached under its request, so a late one never appears in place of another's.

import { useQuery, type UseQueryOptions, type UseQueryResult } from "@tanstack/react-query";

import { openLink } from "../route";
import { queryClient } from "../session/session";
import { fetchJson, getTenantPath } from "./http";

export function defineTenantQuery<T>(tenant: string, suffix = ""): UseQueryOptions<T> {
  return {
    queryKey: ["tenant", tenant, suffix],
    queryFn: ({ signal }) => fetchJson<T>(getTenantPath(tenant, suffix), signal),
  };
}

export function useTenantResource<T>(tenant: string, suffix = ""): UseQueryResult<T> {
  return useQuery(defineTenantQuery<T>(tenant, suffix));
}

/** Fetches everything on the page about `tenant` again. */
export function refreshTenant(tenant: string): void {
  void queryClient.invalidateQueries({ queryKey: ["tenant", tenant] });
}

/** Opens the link of a submitted form, or refreshes its results if the form has not changed. */
export function submitLink(tenant: string, link: string): void {
  if (link === location.hash) refreshTenant(tenant);
  else openLink(link);
}

export function useTenantNames(): UseQueryResult<string[]> {
  return useQuery({ queryKey: ["tenants"], queryFn: ({ signal }) => fetchTenantNames(signal) });
}

async function fetchTenantNames(signal: AbortSignal, cursor?: string): Promise<string[]> {
  const path = `/v1/tenants${cursor ? `?${new URLSearchParams({ cursor })}` : ""}`;
  const page = await fetchJson<{ tenants: string[]; next_cursor?: string }>(path, signal);
  return page.next_cursor ? page.tenants.concat(await fetchTenantNames(signal, page.next_cursor)) : page.tenants;
}
