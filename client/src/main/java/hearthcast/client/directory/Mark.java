package hearthcast.client.directory;

import com.fasterxml.jackson.annotation.JsonFormat;

/**
 * When something was last set or removed. See {@link DirectoryStamps}.
 *
 * @param value what it was set to, where the directory may have no other place for that
 */
@JsonFormat(shape = JsonFormat.Shape.ARRAY)
public record Mark(long stamp, String value) {
    public static final Mark NONE = new Mark(0, "");

    public Mark(long stamp) {
        this(stamp, "");
    }

    /** This one, unless the other has a higher stamp. */
    public Mark orLater(Mark other) {
        return other.stamp > stamp ? other : this;
    }
}
