# What a mirror must hold, and when it is healthy

Six bugs had one origin: eviction, adoption and the handover each had their own rule. They now follow from one.

> A holder may lack a command's output only while two other holders store it. No answer is neither a copy nor a denial.

- Eviction establishes the first sentence before it deletes a file.
- The handover checks it for each absent output. A copy that it requires ignores the budget, and any other needs free space.
- A table that has not completed that check for the current list of mirrors fails `/health`. The completion is stored, so a plain restart waits for nobody.

## Options

These were compared by reasoning, and only the last was built.

| Option | Result |
|---|---|
| The first two mirrors of the placement order always keep the output | A small mirror beside two large ones must hold two thirds of the history, and fills its disk. |
| A silent holder counts as having no copy | One rebooting peer makes each mirror copy its whole evicted history. |
| Every check waits for silent holders | One stopped mirror fails `/health` on all others within an hour. |
| Any holder evicts once two others confirm; the first two only with low disk space | Chosen. |

Without a fixed keeper, two mirrors could rely on each other. So a mirror marks an output before it asks, and confirms no marked output. The last one to mark
then relies on two mirrors that had not marked it, and that do not delete it later without confirmations of their own. Simultaneous attempts may all fail, so the pause between passes is random.

## Cost

Each disk grows by `2/n` of the history of commands instead of `1/n`, and with one or two mirrors no command's output is evicted. An eviction downloads two copies instead of one.
Each start, and each hour, queries all evicted outputs of commands. None of these was measured at scale.
