// Usage: node links.mjs BUCKET
//
// Checks the links that the SDK makes by default, which have their headers in the query.

/// <reference types="node" />
import { deepEqual, equal } from "node:assert/strict";
import { argv } from "node:process";
import { GetObjectCommand, PutObjectCommand, S3, UploadPartCommand } from "@aws-sdk/client-s3";
import { getSignedUrl } from "@aws-sdk/s3-request-presigner";

const client = new S3();
const at = { Bucket: argv[2], Key: "by link" };
const put = (link, body) => fetch(link, { method: "PUT", body });
const read = async () => (await fetch(await getSignedUrl(client, new GetObjectCommand(at)))).text();
const linkToPut = (more) => getSignedUrl(client, new PutObjectCommand({ ...at, ...more }));

const link = await linkToPut({ Metadata: { reel: "7 & 8" }, Tagging: "cut=final" });
equal((await put(link, "take")).status, 200);
deepEqual((await client.headObject(at)).Metadata, { reel: "7 & 8" });
deepEqual((await client.getObjectTagging(at)).TagSet, [{ Key: "cut", Value: "final" }]);
equal((await put(`${link}&x-amz-meta-more=1`, "fake")).status, 403);
equal((await put(await linkToPut({ ACL: "public-read" }), "fake")).status, 501);

const checked = await linkToPut({ ChecksumCRC32: "y/Q5Jg==" });
equal((await put(checked, "fake")).status, 400);
equal(await read(), "take");
equal((await put(checked, "123456789")).status, 200);

const upload = { ...at, UploadId: (await client.createMultipartUpload(at)).UploadId };
const part = await put(await getSignedUrl(client, new UploadPartCommand({ ...upload, PartNumber: 1 })), "part");
const Parts = [{ PartNumber: 1, ETag: part.headers.get("etag") }];
await client.completeMultipartUpload({ ...upload, MultipartUpload: { Parts } });
equal(await read(), "part");
await client.deleteObject(at);
