package hearthcast.client.cluster;

/**
 * One step in replacing a key. It is signed with both the directory key and the manifest key that were in use before it.
 * No server or publisher holds both, so whoever has stolen one cannot name its successor. All bytes are in Base64.
 *
 * @param publicKey the one that is added. A step that retires directory keys has them here, sealed for control. Otherwise empty.
 */
public record Rotation(KeyKind kind, Step step, String publicKey, String byDirectoryKey, String byManifestKey) {
    public enum Step {
        /** The new key is accepted beside the old. */
        ADD,
        /** Its holders change to it. */
        USE,
        /** No other is accepted. */
        RETIRE
    }
}
