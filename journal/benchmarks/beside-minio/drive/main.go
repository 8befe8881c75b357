// drive: a client that does little but move bytes, so that the servers are what is timed.
//
//	drive native|s3 CLIENTS COUNT MB[-MB] STEP...     STEP is put, get, range (1 MB) or tiny (64 KB)
//
// It takes its addresses, keys and the servers' PIDs from the variables that ../with sets. Every read is compared.
package main

import (
	"bufio"
	"bytes"
	"crypto/hmac"
	crand "crypto/rand"
	"crypto/sha256"
	"crypto/tls"
	"crypto/x509"
	"encoding/json"
	"fmt"
	"io"
	"log"
	"math"
	"math/rand"
	"net"
	"net/http"
	"os"
	"os/exec"
	"slices"
	"strconv"
	"strings"
	"sync"
	"sync/atomic"
	"syscall"
	"time"
	"unsafe"
)

type blob struct {
	size, shift int
	salt        [16]byte
	path        string
}

var filler = make([]byte, 4<<20+4099)

// piece gives some of the blob's bytes from `at`, and none from `end` on.
func (b *blob) piece(at, end int) []byte {
	rest := filler[(at+b.shift)%len(filler):]
	if at < len(b.salt) {
		rest = b.salt[at:]
	}
	return rest[:min(len(rest), end-at)]
}

func must[T any](value T, err error) T {
	if err != nil {
		log.Fatal(err)
	}
	return value
}

func dial(host string) net.Conn {
	if os.Getenv("AUTHORITY") == "" {
		return must(net.Dial("tcp", host))
	}
	roots := x509.NewCertPool()
	roots.AppendCertsFromPEM(must(os.ReadFile(os.Getenv("AUTHORITY"))))
	return must(tls.Dial("tcp", host, &tls.Config{RootCAs: roots}))
}

func signed(method, host, path string) string {
	mac := func(key []byte, text string) []byte {
		h := hmac.New(sha256.New, key)
		h.Write([]byte(text))
		return h.Sum(nil)
	}
	now := time.Now().UTC().Format("20060102T150405Z")
	scope, names := now[:8]+"/us-east-1/s3/aws4_request", "host;x-amz-content-sha256;x-amz-date"
	canonical := fmt.Sprintf("%s\n%s\n\nhost:%s\nx-amz-content-sha256:UNSIGNED-PAYLOAD\nx-amz-date:%s\n\n%s\nUNSIGNED-PAYLOAD", method, path, host, now, names)
	key := []byte("AWS4" + os.Getenv("AWS_SECRET_ACCESS_KEY"))
	for _, part := range strings.Split(scope, "/") {
		key = mac(key, part)
	}
	signature := mac(key, fmt.Sprintf("AWS4-HMAC-SHA256\n%s\n%s\n%x", now, scope, sha256.Sum256([]byte(canonical))))
	return fmt.Sprintf("x-amz-content-sha256: UNSIGNED-PAYLOAD\r\nx-amz-date: %s\r\nAuthorization: AWS4-HMAC-SHA256 Credential=%s/%s, SignedHeaders=%s, Signature=%x\r\n",
		now, os.Getenv("AWS_ACCESS_KEY_ID"), scope, names, signature)
}

type client struct {
	native bool
	host   string
	conn   net.Conn
	in     *bufio.Reader
	buffer []byte
}

func (c *client) head(method, path, more string) {
	auth := "Authorization: Bearer " + os.Getenv("SHARDTIDE_TOKEN") + "\r\n"
	if !c.native {
		auth = signed(method, c.host, path)
	}
	c.conn.SetDeadline(time.Now().Add(time.Minute))
	must(fmt.Fprintf(c.conn, "%s %s HTTP/1.1\r\nHost: %s\r\n%s%s\r\n", method, path, c.host, auth, more))
}

func (c *client) answer() io.ReadCloser {
	answer := must(http.ReadResponse(c.in, nil))
	if answer.StatusCode >= 300 {
		log.Fatalf("%s: %s", answer.Status, must(io.ReadAll(answer.Body)))
	}
	return answer.Body
}

func (c *client) put(b *blob) {
	b.path = fmt.Sprintf("/blobs/%x", b.salt)
	if c.native {
		b.path = "/v1/blobs"
	}
	c.head("PUT", b.path, fmt.Sprintf("Content-Length: %d\r\n", b.size))
	for at := 0; at < b.size; {
		at += must(c.conn.Write(b.piece(at, b.size)))
	}
	text := must(io.ReadAll(c.answer()))
	if c.native {
		var saved struct{ ID string }
		must(0, json.Unmarshal(text, &saved))
		b.path += "/" + saved.ID
	}
}

// get returns when its first byte came.
func (c *client) get(b *blob, at, end int) (first time.Time) {
	more := ""
	if end-at < b.size {
		more = fmt.Sprintf("Range: bytes=%d-%d\r\n", at, end-1)
	}
	c.head("GET", b.path, more)
	body := c.answer()
	defer body.Close()
	for at < end {
		want := b.piece(at, min(end, at+len(c.buffer)))
		got, err := body.Read(c.buffer[:len(want)])
		if got == 0 || !bytes.Equal(c.buffer[:got], want[:got]) {
			log.Fatalf("wrong or missing bytes at %d of %s: %v", at, b.path, err)
		}
		if first.IsZero() {
			first = time.Now()
		}
		at += got
	}
	return first
}

func cpu(pids string) (seconds float64) {
	for _, pid := range strings.Fields(pids) {
		var spent syscall.Timespec
		syscall.Syscall(syscall.SYS_CLOCK_GETTIME, uintptr(^must(strconv.Atoi(pid))<<3|2), uintptr(unsafe.Pointer(&spent)), 0)
		seconds += float64(spent.Nano()) / 1e9
	}
	return seconds
}

// profile records the servers in $PROFILE.STEP, if that variable is set.
func profile(step string) (end func()) {
	if os.Getenv("PROFILE") == "" {
		return func() {}
	}
	pids := strings.Join(strings.Fields(os.Getenv("FRONT_PIDS")+" "+os.Getenv("BACK_PIDS")), ",")
	perf := exec.Command("perf", "record", "-q", "-F", "999", "-g", "-p", pids, "-o", os.Getenv("PROFILE")+"."+step)
	must(0, perf.Start())
	time.Sleep(time.Second)
	return func() { perf.Process.Signal(os.Interrupt); perf.Wait() }
}

func main() {
	native, clients, count := os.Args[1] == "native", must(strconv.Atoi(os.Args[2])), must(strconv.Atoi(os.Args[3]))
	sizes := strings.Split(os.Args[4], "-")
	least, most := must(strconv.ParseFloat(sizes[0], 64)), must(strconv.ParseFloat(sizes[len(sizes)-1], 64))
	hosts := strings.Fields(os.Getenv(map[bool]string{true: "NATIVE_HOSTS", false: "S3_HOSTS"}[native]))
	crand.Read(filler)
	blobs := make([]blob, count)
	for i := range blobs {
		share := (float64(i*7919%count) + 0.5) / float64(count)
		blobs[i] = blob{size: int(1e6 * least * math.Pow(most/least, share)), shift: rand.Intn(len(filler))}
		crand.Read(blobs[i].salt[:])
	}
	spent := func() [3]float64 {
		return [3]float64{cpu(os.Getenv("FRONT_PIDS")), cpu(os.Getenv("BACK_PIDS")), cpu(strconv.Itoa(os.Getpid()))}
	}
	for _, step := range os.Args[5:] {
		span, requests := map[string]int{"range": 1e6, "tiny": 64 << 10}[step], count
		if span > 0 {
			requests = 300 * clients
		}
		var next, moved atomic.Int64
		var group sync.WaitGroup
		took, firsts := make([]float64, requests), make([]float64, requests)
		endProfile := profile(step)
		before, began := spent(), time.Now()
		for nth := range clients {
			group.Add(1)
			go func() {
				defer group.Done()
				c := client{native: native, host: hosts[nth%len(hosts)], buffer: make([]byte, 256<<10)}
				c.conn = dial(c.host)
				defer c.conn.Close()
				c.in = bufio.NewReader(c.conn)
				for i := int(next.Add(1)) - 1; i < requests; i = int(next.Add(1)) - 1 {
					b, start := &blobs[i%count], time.Now()
					at, end := 0, b.size
					if span > 0 && span < b.size {
						at = rand.Intn(b.size - span)
						end = at + span
					}
					if step == "put" {
						c.put(b)
					} else {
						firsts[i] = c.get(b, at, end).Sub(start).Seconds()
					}
					took[i] = time.Since(start).Seconds()
					moved.Add(int64(end - at))
				}
			}()
		}
		group.Wait()
		seconds, after, gb := time.Since(began).Seconds(), spent(), float64(moved.Load())/1e9
		endProfile()
		slices.Sort(took)
		slices.Sort(firsts)
		front, back := (after[0]-before[0])/gb, (after[1]-before[1])/gb
		fmt.Printf("%-10s %-6s %-5s %2d x %-5s MB: %5.0f MB/s  CPU s/GB %5.2f (front %.2f back %.2f) client %.2f  cores %4.1f  p50 %6.1f ms  first byte %5.1f ms\n",
			os.Getenv("STORE"), os.Args[1], step, clients, os.Args[4], 1e3*gb/seconds, front+back, front, back, (after[2]-before[2])/gb,
			((front+back)*gb+after[2]-before[2])/seconds, 1e3*took[requests/2], 1e3*firsts[requests/2])
	}
}
