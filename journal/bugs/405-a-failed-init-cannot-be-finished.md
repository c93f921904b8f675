# 405. An `init` or a restore that had failed half way could not be run again

**Found by** a test that fails each command at each of its syncs in turn.

**How it showed.** The second run was refused, because the archive belonged to another cluster. A restore had by then ended the live one.

**Cause.** Each run drew a new id, and a claim on an archive is for good.

**Fix.** The id is first noted in the data folder, with the options that decide what is founded. The same command uses it again, and every step is safe to repeat. A restore that finds its own cluster holding the ledger goes straight on to its folder. A failure removes what it had written of that folder.

**Test.** `processes/failed_commands.rs`. The tests of `init` and of a restore fail without the fix. That of a move of the fence passed already.

**Cost.** One small file and two syncs.

**What is left.** A command that is killed while it writes the folder's own files leaves a used folder, and needs the guide's longer way. So does one whose options have changed.
