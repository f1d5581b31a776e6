import { Button, Code, Group } from "@mantine/core";
import { useClipboard } from "@mantine/hooks";
import { Copy } from "lucide-react";
import type { ReactNode } from "react";

export const ACTION_PROPS = { variant: "subtle", size: "compact-sm", fz: "xs" };

/** Browsers have no clipboard interface on a page without TLS, except on loopback. */
export function CopyButton({ label, getText }: { label: string; getText: () => string }): ReactNode {
  const clipboard = useClipboard();
  return (
    isSecureContext && (
      <Button {...ACTION_PROPS} leftSection={<Copy size={14} />} onClick={() => clipboard.copy(getText())}>
        {clipboard.copied ? "Copied" : label}
      </Button>
    )
  );
}

/** A `lantern` command for this cluster. `text` is not quoted, so it may hold only tenant names and numbers. */
export function Command({ text }: { text: string }): ReactNode {
  const url = location.origin.includes("[") ? `'${location.origin}'` : location.origin;
  const command = `lantern ${text} --url ${url}`;
  return (
    <Group gap="xs">
      <Code className="command">
        {command.split(/(?<= )(?=--)/).map((flag) => (
          <span key={flag}>{flag}</span>
        ))}
      </Code>
      <CopyButton label="Copy" getText={() => command} />
    </Group>
  );
}
