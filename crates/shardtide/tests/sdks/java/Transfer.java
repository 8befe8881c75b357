import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Arrays;
import java.util.List;
import software.amazon.awssdk.services.s3.S3Client;
import software.amazon.awssdk.transfer.s3.S3TransferManager;

/**
 * Usage: Transfer BUCKET PREFIX FROM TO
 *
 * <p>Uploads the folder FROM under PREFIX, and downloads the whole bucket into TO, with the SDK's defaults.
 */
public class Transfer {
    public static void main(String[] args) throws Exception {
        String bucket = args[0], prefix = args[1];
        Path from = Path.of(args[2]), to = Path.of(args[3]);
        try (var manager = S3TransferManager.create(); var plain = S3Client.create()) {
            var upload = manager.uploadDirectory(it -> it.bucket(bucket).s3Prefix(prefix).source(from));
            requireNone(upload.completionFuture().join().failedTransfers());

            String master = prefix + "/master.mov", copy = prefix + "/copy.mov";
            manager.copy(it -> it.copyObjectRequest(request -> request
                    .sourceBucket(bucket).sourceKey(master).destinationBucket(bucket).destinationKey(copy)))
                .completionFuture().join();
            byte[] copied = plain.getObjectAsBytes(it -> it.bucket(bucket).key(copy)).asByteArray();
            if (!Arrays.equals(copied, Files.readAllBytes(from.resolve("master.mov")))) {
                throw new AssertionError("the copy has other bytes");
            }
            plain.deleteObjects(it -> it.bucket(bucket).delete(batch -> batch.objects(object -> object.key(copy))));
            plain.putObject(it -> it.bucket(bucket).key(prefix + "/notes"), from.resolve("notes"));

            var download = manager.downloadDirectory(it -> it.bucket(bucket).destination(to));
            requireNone(download.completionFuture().join().failedTransfers());
        }
    }

    static void requireNone(List<?> failures) {
        if (!failures.isEmpty()) {
            throw new AssertionError(failures);
        }
    }
}
