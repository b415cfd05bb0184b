// Prints the time, random values and the host's identity, as Go sees them.
package main

import (
	"crypto/rand"
	"fmt"
	"log"
	"os"
	"runtime"
	"time"
)

func main() {
	fmt.Println(time.Now().UnixNano())
	// Each goroutine runs on whichever thread is free.
	results := make(chan []byte)
	for index := 0; index < 50; index++ {
		go func() {
			time.Sleep(time.Millisecond)
			bytes := make([]byte, 8)
			if _, err := rand.Read(bytes); err != nil {
				log.Fatal(err)
			}
			results <- bytes
		}()
		fmt.Printf("%x\n", <-results)
	}
	hostName, err := os.Hostname()
	fmt.Println(hostName, err, os.Getuid(), runtime.NumCPU())
}
