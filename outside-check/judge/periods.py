"""A statement between two times is the whole statement, as it stood at some moment of the reading, less the entries of other times."""

from functools import cache

from judge.balances import sightings
from judge.lifetimes import seconds
from judge.statements import entries_of
from judge.timeline import Highest


def judge(history, verdicts):
    statements = entries_of(history)

    @cache
    def known(name):
        dated = [(seconds(entry["time"]), entry) for _, entry in sorted(statements[name].items(), reverse=True)]
        return dated, Highest([(s.end, s.sequence) for s in sightings(history.accounts[name], [])], otherwise=0)

    for line in history.lines["period"]:
        dated, seen = known(line["account"])
        since, until = (seconds(line[edge]) if line[edge] else None for edge in ("since", "until"))
        newest = max([seen.before(line["start"]), *(entry["sequence"] for entry in line["entries"])])
        inside = (entry for at, entry in dated if (since is None or since <= at) and (until is None or at < until))
        due = [entry for entry in inside if entry["sequence"] <= newest]
        numbers = ([entry["sequence"] for entry in entries] for entries in (line["entries"], due))
        verdicts.expect("periods", line["entries"] == due, "a period has the entries {}, and not {}".format(*numbers), line)
    for line in history.lines["period_page"]:
        verdicts.expect("periods", line["status"] in (0, 200, 503), "a well-formed period was refused", line)
