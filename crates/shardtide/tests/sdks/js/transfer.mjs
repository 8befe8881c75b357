// Usage: node transfer.mjs BUCKET PREFIX FROM TO
//
// Uploads the folder FROM under PREFIX, and downloads the whole bucket into TO, with the SDK's defaults.

/// <reference types="node" />
import { createReadStream } from "node:fs";
import { mkdir, readdir, writeFile } from "node:fs/promises";
import { dirname } from "node:path";
import { argv } from "node:process";
import { S3 } from "@aws-sdk/client-s3";
import { Upload } from "@aws-sdk/lib-storage";

const [Bucket, prefix, from, to] = argv.slice(2);
const client = new S3();

for (const name of await readdir(from)) {
  const params = { Bucket, Key: `${prefix}/${name}`, Body: createReadStream(`${from}/${name}`) };
  await new Upload({ client, params }).done();
}
for (const { Key } of (await client.listObjectsV2({ Bucket })).Contents) {
  const { Body } = await client.getObject({ Bucket, Key });
  await mkdir(dirname(`${to}/${Key}`), { recursive: true });
  await writeFile(`${to}/${Key}`, await Body.transformToByteArray());
}
