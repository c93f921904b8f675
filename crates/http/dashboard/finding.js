// What each look-up asks the API. `get` takes a path under /v1, and the parameters of its query.

const ROWS_A_PAGE = 10;

/** A part that a cluster cannot give, as before its upgrade or without its archive, must not hide the others. */
const orProblem = (answer) => answer.catch((error) => ({ problem: error.message }));

export async function find({ account, key, reference, label, at, cursor, declines }, get) {
  const of = (rest, query) => get(`accounts/${encodeURIComponent(account)}${rest}`, query);
  const page = { limit: ROWS_A_PAGE, cursor };
  const search = async (query) => ({ matches: await get("transfers/search", { ...query, ...page }) });
  const readAccount = () => of("").catch(() => null);
  if (key && reference) throw new Error("Give a key or a reference, but not both.");
  if (declines) return { ...(await search({ rejected: account })), payer: await readAccount() };
  if (reference) return search({ reference, account });
  if (key && !account) return search({ key });
  if (key) return { transfer: await of(`/transfers/${encodeURIComponent(key)}`), payer: await readAccount() };
  if (!account) return at ? get("balances", { at, label, ...page }) : get("accounts", { label, ...page });
  if (at) return { balances: [await of("/balance", { at })] };
  const [own, statement, holds, labels] = await Promise.all([
    of(""),
    of("/entries", page),
    orProblem(of("/holds")),
    orProblem(of("/labels")),
  ]);
  return { account: own, statement, holds, labels };
}

/** They come after the rest of an account, since they need the archive. */
export function findDeclines(account, get) {
  return orProblem(get("transfers/search", { rejected: account, limit: ROWS_A_PAGE }));
}
