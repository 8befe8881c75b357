// Usage: transfer BUCKET PREFIX FROM TO
//
// Uploads the folder FROM under PREFIX, and downloads the whole bucket into TO, with the SDK's defaults.
package main

import (
	"context"
	"log"
	"os"

	"github.com/aws/aws-sdk-go-v2/aws"
	"github.com/aws/aws-sdk-go-v2/config"
	"github.com/aws/aws-sdk-go-v2/feature/s3/transfermanager"
	"github.com/aws/aws-sdk-go-v2/service/s3"
)

func must[T any](value T, err error) T {
	if err != nil {
		log.Fatal(err)
	}
	return value
}

func main() {
	bucket, prefix, from, to := &os.Args[1], &os.Args[2], &os.Args[3], &os.Args[4]
	ctx := context.Background()
	manager := transfermanager.New(s3.NewFromConfig(must(config.LoadDefaultConfig(ctx))))
	must(manager.UploadDirectory(ctx, &transfermanager.UploadDirectoryInput{
		Bucket: bucket, KeyPrefix: prefix, Source: from, Recursive: aws.Bool(true),
	}))
	must(manager.DownloadDirectory(ctx, &transfermanager.DownloadDirectoryInput{Bucket: bucket, Destination: to}))
}
