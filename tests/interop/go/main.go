// Command go checks a running Hearth log with golang.org/x/mod and no Hearth code.
//
// Usage: go URL OLD_CHECKPOINT_FILE ORIGIN REPLICA_KEY_HEX...
//
// It verifies both checkpoints, the consistency of the current one with the old one, and the
// inclusion of every entry. Every proof ends in a check against a signed root, because
// tlog.TileHashReader alone misses some corrupt tiles (CVE-2026-56865).
package main

import (
	"encoding/binary"
	"encoding/hex"
	"fmt"
	"io"
	"log"
	"net/http"
	"os"
	"strconv"
	"strings"

	"golang.org/x/mod/sumdb/note"
	"golang.org/x/mod/sumdb/tlog"
)

const tileHeight = 8

func must[T any](value T, err error) T {
	if err != nil {
		log.Fatal(err)
	}
	return value
}

func require(condition bool, format string, arguments ...any) {
	if !condition {
		log.Fatalf(format, arguments...)
	}
}

// logClient maps Go's tile paths to those of C2SP tlog-tiles.
type logClient struct {
	url    string
	bodies map[string][]byte
}

func (client logClient) fetchBody(path string) []byte {
	if client.bodies[path] == nil {
		response := must(http.Get(client.url + "/" + path))
		defer response.Body.Close()
		require(response.StatusCode == http.StatusOK, "GET %s: %s", path, response.Status)
		client.bodies[path] = must(io.ReadAll(response.Body))
	}
	return client.bodies[path]
}

func (client logClient) fetchTile(tile tlog.Tile) []byte {
	return client.fetchBody(strings.NewReplacer("tile/8/data/", "tile/entries/", "tile/8/", "tile/").Replace(tile.Path()))
}

func (logClient) Height() int                     { return tileHeight }
func (logClient) SaveTiles([]tlog.Tile, [][]byte) {}

func (client logClient) ReadTiles(tiles []tlog.Tile) (data [][]byte, err error) {
	for _, tile := range tiles {
		data = append(data, client.fetchTile(tile))
	}
	return data, nil
}

func (client logClient) fetchEntries(size int64) (entries [][]byte) {
	for _, tile := range tlog.NewTiles(tileHeight, 0, size) {
		// Older versions of NewTiles list every intermediate width.
		if end := tile.N<<tileHeight + int64(tile.W); tile.L != 0 || (tile.W < 1<<tileHeight && end != size) {
			continue
		}
		tile.L = -1
		for bundle := client.fetchTile(tile); len(bundle) > 0; {
			end := 2 + int(binary.BigEndian.Uint16(bundle))
			entries, bundle = append(entries, bundle[2:end]), bundle[end:]
		}
	}
	return entries
}

func openCheckpoint(text []byte, origin string, verifiers []note.Verifier) tlog.Tree {
	opened := must(note.Open(text, note.VerifierList(verifiers...)))
	require(len(opened.Sigs) > len(verifiers)/2, "only %d of %d replicas signed", len(opened.Sigs), len(verifiers))
	lines := strings.Split(opened.Text, "\n")
	require(len(lines) == 4 && lines[0] == origin, "unexpected checkpoint text %q", opened.Text)
	return tlog.Tree{N: must(strconv.ParseInt(lines[1], 10, 64)), Hash: must(tlog.ParseHash(lines[2]))}
}

func main() {
	require(len(os.Args) > 4, "usage: go URL OLD_CHECKPOINT_FILE ORIGIN REPLICA_KEY_HEX...")
	client, origin := logClient{os.Args[1], map[string][]byte{}}, os.Args[3]
	var verifiers []note.Verifier
	for _, key := range os.Args[4:] {
		verifierKey := must(note.NewEd25519VerifierKey(origin, must(hex.DecodeString(key))))
		verifiers = append(verifiers, must(note.NewVerifier(verifierKey)))
	}
	oldTree := openCheckpoint(must(os.ReadFile(os.Args[2])), origin, verifiers)
	tree := openCheckpoint(client.fetchBody("checkpoint"), origin, verifiers)
	require(oldTree.N < tree.N && tree.N > 1<<tileHeight, "sizes %d and %d span no full tile", oldTree.N, tree.N)

	hashes := tlog.TileHashReader(tree, client)
	treeProof := must(tlog.ProveTree(tree.N, oldTree.N, hashes))
	require(tlog.CheckTree(treeProof, tree.N, tree.Hash, oldTree.N, oldTree.Hash) == nil, "the checkpoints are inconsistent")

	entries := client.fetchEntries(tree.N)
	require(int64(len(entries)) == tree.N, "the bundles hold %d entries, expected %d", len(entries), tree.N)
	for index, entry := range entries {
		proof := must(tlog.ProveRecord(tree.N, int64(index), hashes))
		isIncluded := func() bool {
			return tlog.CheckRecord(proof, tree.N, tree.Hash, int64(index), tlog.RecordHash(entry)) == nil
		}
		require(isIncluded(), "entry %d is not in the tree", index)
		entry[0] ^= 1
		require(!isIncluded(), "altered entry %d is in the tree", index)
	}
	fmt.Printf("%s: size %d is consistent with size %d, and includes every entry\n", client.url, tree.N, oldTree.N)
}
