// What each look-up asks the API. `get` takes a path under /v1, and the parameters of its query.

const ROWS_A_PAGE = 10;

/** A part that a cluster cannot give, as before its upgrade or without its archive, must not hide the others. */
const orProblem = (answer) => answer.catch((error) => ({ problem: error.message }));

export async function find({ account, key, reference, label, at, cursor, declines }, get) {
  const of = (rest, query) => get(`accounts/${encodeURIComponent(account)}${rest}`, query);
  const page = { limit: ROWS_A_PAGE, cursor };
  const search = async (query) => ({ matches: await findTransfers({ ...query, ...page }, get) });
  if (key && reference) throw new Error("Give a key or a reference, but not both.");
  if ((key || reference) && (label || at)) throw new Error("A label or a time finds accounts, and not transfers.");
  if (declines) return search({ rejected: account });
  if (reference) return search({ reference, account });
  if (key && !account) return search({ key });
  if (key) {
    const hint = `Account ${account} has paid nothing with that key so far. If it is the payee, leave it out.`;
    const transfer = await of(`/transfers/${encodeURIComponent(key)}`).catch((error) => {
      throw error.status === 404 ? new Error(hint) : error;
    });
    return { transfer: (await completed([transfer], get))[0] };
  }
  if (account && label) {
    const { labels } = await of("/labels");
    if (!Object.entries(labels).some((pair) => pair.join("=") === label)) return { accounts: [] };
  }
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
  return orProblem(findTransfers({ rejected: account, limit: ROWS_A_PAGE }, get));
}

async function findTransfers(query, get) {
  const page = await get("transfers/search", query);
  return { ...page, transfers: await completed(page.transfers, get) };
}

/** Adds what no record has: the currency where no money moved, and whether a hold `hasEnded`. Each is left out if it cannot be read. */
function completed(transfers, get) {
  const asked = new Map();
  const read = (path) => asked.get(path) ?? asked.set(path, get(`accounts/${path}`).catch(() => null)).get(path);
  const complete = async (transfer) => {
    const payer = encodeURIComponent(transfer.from);
    const currency = transfer.currency ?? (await read(payer))?.currency;
    const open = transfer.status === "held" && (await read(`${payer}/holds`));
    return { ...transfer, currency, hasEnded: open?.holds?.every(({ id }) => id !== transfer.id) };
  };
  return Promise.all(transfers.map(complete));
}
