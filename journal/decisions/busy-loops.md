# A payment waits for busy loops

**The question for a borrowed machine.** Where does a moving payer's time go in `production-rush` at full size, and what does each change gain there? The rush needs 32 cores that run nothing else.

**The second question.** What gives way first at twice the rush's rate, on 32 cores?
