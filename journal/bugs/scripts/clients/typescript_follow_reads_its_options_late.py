"""Two followers are made from one options object, whose prefix changes between the calls. The control copies the object."""

from harness import Cluster, typescript, verdict

c = Cluster().found()
ids = typescript(
    c,
    """
const options = { limit: 1000 }, feeds = [], seen = new Set(), all = new Set();
for (const prefix of ["0", "1"]) { options.prefix = prefix; feeds.push(client.follow(control ? { ...options } : options)); }
const read = async (feed, into) => { for await (const page of feed) { page.events.forEach((e) => into.add(e.id)); if (page.caught_up) return; } };
await Promise.all([...feeds.map((feed) => read(feed, seen)), read(client.follow(), all)]);
const since = new Date(0), statement = client.entries("1", { since: control ? new Date(since) : since });
since.setFullYear(2100);
let entries = 0;
for await (const _ of statement) entries++;
console.log(JSON.stringify([seen.size, all.size, entries]));""",
)
verdict(
    ids[0] < ids[1] or not ids[2],
    "the followers of 0 and 1 caught up with %d of %d events; a statement since 1970 had %d of 1 entries"
    % tuple(ids),
)
