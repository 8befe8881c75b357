// Usage: node site.mjs BUCKET
//
// Prints what a site's server would give page.html: links and a form, signed by the SDK.

/// <reference types="node" />
import { argv } from "node:process";
import { GetObjectCommand, PutObjectCommand, S3 } from "@aws-sdk/client-s3";
import { createPresignedPost } from "@aws-sdk/s3-presigned-post";
import { getSignedUrl } from "@aws-sdk/s3-request-presigner";

const client = new S3();
const at = { Bucket: argv[2], Key: "put.mov" };
const signed = {
  put: await getSignedUrl(client, new PutObjectCommand(at)),
  get: await getSignedUrl(client, new GetObjectCommand(at)),
  form: await createPresignedPost(client, { ...at, Key: "form/${filename}", Fields: { success_action_status: "201" } }),
};
console.log(JSON.stringify(signed));
