import { useMutation } from "@tanstack/react-query";
import type { ReactNode } from "react";
import { Button, Input, Label, TextField } from "react-aria-components";
import { isFailure, NOT_SIGNED_IN, post, reloadCatalog } from "./data/api";
import { Reason } from "./parts/Outcome";

export function SignIn({ hasEnded }: { hasEnded: boolean }): ReactNode {
  const signIn = useMutation({
    mutationFn: (form: FormData) => post("sign-in", Object.fromEntries(form)).then(reloadCatalog),
  });
  const { error } = signIn;
  return (
    <form
      className="fields sign-in"
      aria-busy={signIn.isPending}
      onSubmit={(event) => {
        event.preventDefault();
        signIn.mutate(new FormData(event.currentTarget));
      }}
    >
      <h1 className="row">
        <img src="icon.svg" alt="" width="28" /> Shellcube
      </h1>
      {hasEnded && (
        <p role="status">
          Your session has ended. That happens after 12 hours, when your password or account
          changes, and when the explorer restarts.
        </p>
      )}
      <p className="muted">Sign in with the account that you use for SQL.</p>
      <TextField name="user" autoComplete="username" isRequired autoFocus>
        <Label>User</Label>
        <Input />
      </TextField>
      <TextField name="password" type="password" autoComplete="current-password" isRequired>
        <Label>Password</Label>
        <Input />
      </TextField>
      <Button type="submit" className="button primary" isPending={signIn.isPending}>
        Sign in
      </Button>
      {error && (
        <details className="danger" open={!isFailure(error, NOT_SIGNED_IN)}>
          <summary>
            {isFailure(error, NOT_SIGNED_IN)
              ? "Check the user and the password."
              : "No gateway could sign you in."}
          </summary>
          <Reason error={error} />
        </details>
      )}
    </form>
  );
}
