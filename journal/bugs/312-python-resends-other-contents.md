# 312. Python sent a key again with other contents

**Found by** independent testing of the packages, on real processes.

**How it showed.** Tasks shared a dict, and one fare was 0. That call paid another rider's fare a second time.

**Cause.** A transfer that its batch gave back was read from the dict again. An `AsyncClient` also read it only when awaited.

**Fix.** `transfer`, `hold` and `create_token` encode their dict when they are called. The transport takes only text.

**Test.** `a_calls_contents_are_fixed_when_it_is_made`, in each language.

**Cost.** Those three return coroutines, but `inspect.iscoroutinefunction` is false of them.

**What was tried.** A change of the dict between the call and its `await`, alone and in a refused batch.
