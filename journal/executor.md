# One executor for builders and users

Format version 2 gave a run four more steps: build the local inputs, compose the root, merge a dependency's outputs, and
split the result. The builder and `hearth build` each had their own code for inputs, and had already diverged once: only
one kept hard links. Both now use one plan, which reaches every input by hash from the action id.

## Merging outputs at `/pkg/NAME`

| Option | Verdict |
|---|---|
| Hard links | The build sees link counts, and `tar` then stores equal files differently. |
| overlayfs | It stops at 500 layers, and in an earlier prototype failed lookups were 55 to 190 times slower. |
| A directory on tmpfs where trees overlap, and a bind mount for each entry below it | Chosen. It also adds the default files to `/etc`. |

## Composing a root

A root script gets a full copy. Hard links would be cheaper, but an append would change the cached root below. The first
attempt with `dpkg` failed on 3 of the base packages, which assign files to other users. A filter now makes those calls
succeed. Debian's `hello` and `bzip2` then built in roots from 220 `.deb` files, and each reproduced.

The scripts do not get the recipe's profile. Debian recipes would each set their own epoch, and share no layer.

## Comparing a collection with a channel

| Option | Verdict |
|---|---|
| The log lists every package | 60,000 reads on a replica and about 3 MB for each review. Not built. |
| Fetch the trie one level at a time | About 20 round trips. Not built. |
| Fetch six levels at a time, and skip subtrees that the collection has | Chosen. |
