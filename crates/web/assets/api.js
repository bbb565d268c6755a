// The node's interface. The token travels in a header that we set, so no other site can make a browser send it.

export class LoginNeeded extends Error {}

export async function ask(path, method = "GET", authorization = `Bearer ${sessionStorage.token ?? ""}`) {
  const response = await fetch(`api/${path}`, { method, headers: { authorization } }).catch(() => {
    throw new Error("This node does not answer. The console of any other node shows the same cluster.");
  });
  if (response.ok) return response.json();
  throw new (response.status === 401 ? LoginNeeded : Error)(await response.text());
}

export async function logIn(user, password) {
  const encoded = btoa(String.fromCharCode(...new TextEncoder().encode(`${user}:${password}`)));
  sessionStorage.token = await ask("login", "POST", `Basic ${encoded}`);
}

export async function logOut() {
  await ask("logout", "POST").finally(() => sessionStorage.clear());
}
