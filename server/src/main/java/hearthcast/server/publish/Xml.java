package hearthcast.server.publish;

import hearthcast.BadInput;
import java.io.ByteArrayInputStream;
import java.io.IOException;
import java.io.StringWriter;
import java.util.ArrayList;
import java.util.List;
import java.util.Set;
import javax.xml.parsers.DocumentBuilder;
import javax.xml.parsers.DocumentBuilderFactory;
import javax.xml.parsers.ParserConfigurationException;
import javax.xml.transform.OutputKeys;
import javax.xml.transform.Transformer;
import javax.xml.transform.TransformerException;
import javax.xml.transform.TransformerFactory;
import javax.xml.transform.dom.DOMSource;
import javax.xml.transform.stream.StreamResult;
import org.jspecify.annotations.Nullable;
import org.w3c.dom.Element;
import org.w3c.dom.Node;
import org.xml.sax.SAXException;
import org.xml.sax.SAXParseException;
import org.xml.sax.helpers.DefaultHandler;

/** The DOM as an MPD needs it. Prefixes are not resolved, since packagers forget to declare them and players do not mind. */
final class Xml {
    private Xml() {}

    /** A document type is refused, so that no entity can name a file or a host. */
    static Element parse(String path, byte[] bytes) {
        try {
            DocumentBuilderFactory factory = DocumentBuilderFactory.newDefaultInstance();
            factory.setFeature("http://apache.org/xml/features/disallow-doctype-decl", true);
            // The JDK counts each &amp; against these, and without a document type nothing can expand.
            factory.setAttribute("jdk.xml.maxGeneralEntitySizeLimit", "0");
            factory.setAttribute("jdk.xml.totalEntitySizeLimit", "0");
            factory.setCoalescing(true);
            factory.setIgnoringComments(true);
            DocumentBuilder builder = factory.newDocumentBuilder();
            builder.setErrorHandler(new DefaultHandler());
            int start = 0;
            while (start < bytes.length && Character.isWhitespace(bytes[start])) {
                start++;
            }
            return builder.parse(new ByteArrayInputStream(bytes, start, bytes.length - start))
                    .getDocumentElement();
        } catch (SAXParseException e) {
            throw PackageFiles.bad(path + " line " + e.getLineNumber(), "not well-formed XML: " + e.getMessage(), e);
        } catch (SAXException | IOException e) {
            throw new BadInput(path + " is not XML: " + e.getMessage(), e);
        } catch (ParserConfigurationException e) {
            throw new IllegalStateException(e);
        }
    }

    static String text(Element root) {
        try {
            Transformer writer = TransformerFactory.newDefaultInstance().newTransformer();
            writer.setOutputProperty(OutputKeys.OMIT_XML_DECLARATION, "yes");
            StringWriter text = new StringWriter().append("<?xml version=\"1.0\" encoding=\"UTF-8\"?>\n");
            writer.transform(new DOMSource(root), new StreamResult(text));
            return text.append('\n').toString();
        } catch (TransformerException e) {
            throw PackageFiles.bad("", "the MPD cannot be written out: " + e.getMessage(), e);
        }
    }

    static String name(Element element) {
        return element.getTagName().substring(element.getTagName().indexOf(':') + 1);
    }

    /** Those with one of these names, or all if none is given. */
    static List<Element> children(Element parent, String... names) {
        Set<String> wanted = Set.of(names);
        List<Element> found = new ArrayList<>();
        for (Node node = parent.getFirstChild(); node != null; node = node.getNextSibling()) {
            if (node instanceof Element child && (wanted.isEmpty() || wanted.contains(name(child)))) {
                found.add(child);
            }
        }
        return found;
    }

    static void remove(Element parent, String... names) {
        children(parent, names).forEach(parent::removeChild);
    }

    /** Appends a child in its parent's namespace. */
    static Element add(Element parent, String name) {
        String prefix = parent.getTagName().substring(0, parent.getTagName().indexOf(':') + 1);
        return (Element) parent.appendChild(parent.getOwnerDocument().createElement(prefix + name));
    }

    /** The attribute of the first element that has it. */
    static @Nullable String attribute(List<Element> elements, String name) {
        return elements.stream()
                .filter(element -> element.hasAttribute(name))
                .map(element -> element.getAttribute(name).strip())
                .findFirst()
                .orElse(null);
    }

    /** The attribute of this name, with any prefix or none. */
    static @Nullable Node attributeNode(Element element, String name) {
        for (int i = 0; i < element.getAttributes().getLength(); i++) {
            Node attribute = element.getAttributes().item(i);
            String full = attribute.getNodeName();
            if (full.equals(name) || (full.endsWith(":" + name) && !full.startsWith("xmlns:"))) {
                return attribute;
            }
        }
        return null;
    }
}
