// The node's interface. The token travels in a header that we set, so no other site can make a browser send it.

export class LoginNeeded extends Error {}

// A node gives up on a statement after ten seconds, and says why.
const PATIENCE_MILLIS = 12000;

export async function ask(path, method = "GET", authorization = `Bearer ${sessionStorage.token ?? ""}`) {
  const silent = () => {
    throw new Error("This node does not answer. The console of any other node shows the same cluster.");
  };
  const signal = AbortSignal.timeout(PATIENCE_MILLIS);
  const response = await fetch(`api/${path}`, { method, headers: { authorization }, signal }).catch(silent);
  if (response.ok) return response.json().catch(silent);
  throw new (response.status === 401 ? LoginNeeded : Error)(await response.text().catch(silent));
}

export async function logIn(user, password) {
  const encoded = btoa(String.fromCharCode(...new TextEncoder().encode(`:${password}`)));
  sessionStorage.token = await ask(`login?${new URLSearchParams({ user })}`, "POST", `Basic ${encoded}`);
}

export async function logOut() {
  await ask("logout", "POST").finally(() => sessionStorage.clear());
}
