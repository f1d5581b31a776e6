import { Anchor, Button, NavLink, Stack } from "@mantine/core";
import { Activity, Database, LogOut } from "lucide-react";
import type { ReactNode } from "react";

import { ClusterPage } from "./cluster/ClusterPage";
import { ClusterContext, useCluster, useClusterPolling } from "./cluster/polling";
import { VerdictBanner } from "./cluster/VerdictBanner";
import { Logo } from "./components/Logo";
import { PendingResult } from "./components/QueryView";
import { useRoute } from "./route";
import { endSession, getToken, useSession } from "./session/session";
import { SignInPage } from "./session/SignInPage";
import { TenantFinder } from "./tenants/TenantFinder";
import { TenantListPage } from "./tenants/TenantListPage";
import { TenantPage } from "./tenants/TenantPage";

export function App(): ReactNode {
  const { needsSignIn, refusal } = useSession();
  return needsSignIn ? (
    <SignInPage refusal={refusal} />
  ) : (
    <ClusterProvider>
      <Layout />
    </ClusterProvider>
  );
}

/** Shows `children` once it is known whether the token is valid and may see the cluster. */
function ClusterProvider({ children }: { children: ReactNode }): ReactNode {
  const { cluster, error } = useClusterPolling();
  return cluster === undefined ? (
    <PendingResult error={error} />
  ) : (
    <ClusterContext value={cluster}>{children}</ClusterContext>
  );
}

function Layout(): ReactNode {
  const [section, tenant] = useRoute().segments;
  const canSeeCluster = useCluster() !== null;
  const isClusterPage = canSeeCluster && section !== "tenants";
  return (
    <div className="layout">
      <Stack component="nav" className="sidebar" gap={4} p="md">
        <Logo />
        <TenantFinder />
        {canSeeCluster && (
          <NavLink href="#/" label="Cluster" leftSection={<Activity size={18} />} active={isClusterPage} />
        )}
        <NavLink href="#/tenants" label="Tenants" leftSection={<Database size={18} />} active={!isClusterPage} />
        <Stack className="sidebar-footer" gap="xs">
          {getToken() && (
            <Button variant="default" leftSection={<LogOut size={16} />} onClick={() => endSession()}>
              Sign out
            </Button>
          )}
          <Anchor href="/console/licenses.txt" size="xs" c="dimmed">
            Third-party licences
          </Anchor>
        </Stack>
      </Stack>
      <Stack component="main" p="lg" miw={0}>
        <VerdictBanner showsHealthy={isClusterPage} />
        {isClusterPage ? (
          <ClusterPage />
        ) : tenant ? (
          <TenantPage key={tenant} name={tenant} />
        ) : (
          <TenantListPage opensOnlyTenant={section !== "tenants"} />
        )}
      </Stack>
    </div>
  );
}
