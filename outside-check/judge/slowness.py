"""A node that is far slower than its peers is named and leads nothing. If all are as slow, none is named."""

from judge.shards import views

LEAVE = 4  # 3 s for its leads to leave, and 1 s by which a list of shards may trail
NAMED = 35  # a node is called slow for 30 s after it was last found so, and a status may be a little old


def judge(history, verdicts):
    lines = history.lines
    for fault in lines["fault"]:
        statuses = [line for line in lines["status"] if line["status"] == 200 and is_within(line, fault)]
        if fault["do"] == "stutter":
            [node] = fault["nodes"]
            verdicts.expect("slow", any(node in named(line) for line in statuses), "a slow node was never named", fault)
            for view in views(lines):
                if is_within(view, fault) and view["start"] > fault["at"] + LEAVE:
                    led = [shard["prefix"] for shard in view["reply"]["shards"] if shard["leader"] == node]
                    verdicts.expect("slow", not led, f"{node} led {led} after {view['start'] - fault['at']:.1f} s", fault)
        if fault["do"] == "stutter_all":
            for line in statuses:
                wronged = named(line) - lately_slow(line, lines["fault"])
                verdicts.expect("slow", not wronged, f"{wronged} was called slow, though all were", fault)


def is_within(line, fault):
    return fault["at"] < line["start"] and line["end"] < fault["until"]


def named(status):
    return {node["name"] for node in status["reply"]["nodes"] if node.get("slow")}


def lately_slow(line, faults):
    lately = [f for f in faults if f["do"] == "stutter" and f["at"] < line["end"] and line["start"] < f["until"] + NAMED]
    return {node for fault in lately for node in fault["nodes"]}


def is_only_warned_of_a_stutter(status, faults):
    """Whether all that is wrong is a node that really was slow a moment ago."""
    slow = lately_slow(status, faults)
    return slow and named(status) <= slow and {f["code"] for f in status["reply"]["findings"] if f["severity"] != "ok"} == {"node_slow"}
