package api_test

import (
	"bytes"
	"compress/gzip"
	"encoding/json"
	"io"
	"maps"
	"net/http"
	"reflect"
	"slices"
	"strings"
	"sync"
	"testing"

	"github.com/getkin/kin-openapi/openapi3"
	"github.com/getkin/kin-openapi/openapi3filter"
	"github.com/getkin/kin-openapi/routers"

	"petrel.example/petrel/client/wire"
	"petrel.example/petrel/internal/operator/api"
	"petrel.example/petrel/internal/roundrecord"
)

var loadDescription = sync.OnceValue(func() *openapi3.T {
	description, err := openapi3.NewLoader().LoadFromFile("../../../docs/openapi.yaml")
	if err != nil {
		panic(err)
	}
	return description
})

// response is a complete HTTP response.
type response struct {
	*http.Response
	body []byte
}

// sendRequest checks the response against docs/openapi.yaml if that describes the operation.
func sendRequest(t *testing.T, method, url string, body []byte, headerPairs ...string) response {
	t.Helper()
	request, err := http.NewRequestWithContext(t.Context(), method, url, bytes.NewReader(body))
	if err != nil {
		t.Fatal(err)
	}
	for pair := range slices.Chunk(headerPairs, 2) {
		request.Header.Set(pair[0], pair[1])
	}
	var result response
	if result.Response, err = http.DefaultClient.Do(request); err != nil {
		t.Fatal(err)
	}
	defer result.Body.Close()
	if result.Header.Get("Content-Encoding") == "gzip" {
		if result.Body, err = gzip.NewReader(result.Body); err != nil {
			t.Fatal(err)
		}
	}
	if result.body, err = io.ReadAll(result.Body); err != nil {
		t.Fatal(err)
	}

	description, router := loadDescription(), http.NewServeMux()
	for path := range description.Paths.Map() {
		router.Handle(path, http.NotFoundHandler())
	}
	if _, path := router.Handler(request); path != "" && description.Paths.Value(path).GetOperation(method) != nil {
		route := &routers.Route{Spec: description, Operation: description.Paths.Value(path).GetOperation(method)}
		input := &openapi3filter.ResponseValidationInput{
			RequestValidationInput: &openapi3filter.RequestValidationInput{Request: request, Route: route},
			Status:                 result.StatusCode, Header: result.Header, Options: &openapi3filter.Options{IncludeResponseStatus: true}}
		if err := openapi3filter.ValidateResponse(t.Context(), input.SetBodyBytes(result.body)); err != nil {
			t.Errorf("%s %s: the response with status %d contradicts openapi.yaml: %v", method, path, result.StatusCode, err)
		}
	}
	return result
}

func decodeBody[T any](t *testing.T, result response, expectedStatus int) (document T) {
	t.Helper()
	if err := json.Unmarshal(result.body, &document); err != nil || result.StatusCode != expectedStatus {
		t.Fatalf("%s: status %d, expected %d; error %v; body %.300s", result.Request.URL, result.StatusCode, expectedStatus, err, result.body)
	}
	return document
}

func getDocument[T any](t *testing.T, url string) T {
	t.Helper()
	return decodeBody[T](t, sendRequest(t, http.MethodGet, url, nil), http.StatusOK)
}

func expectProblem(t *testing.T, result response, expectedStatus int, expectedCode wire.Code) wire.Problem {
	t.Helper()
	problem := decodeBody[wire.Problem](t, result, expectedStatus)
	if contentType := result.Header.Get("Content-Type"); problem.Code != expectedCode || problem.Status != expectedStatus || contentType != wire.ProblemContentType {
		t.Errorf("%s: %s %s, expected a problem with code %s", result.Request.URL, contentType, result.body, expectedCode)
	}
	return problem
}

func TestOpenAPIListsEveryRoute(t *testing.T) {
	if err := loadDescription().Validate(t.Context()); err != nil {
		t.Fatal(err)
	}
	var described []string
	for path, item := range loadDescription().Paths.Map() {
		for method := range item.Operations() {
			described = append(described, method+" "+path)
		}
	}
	slices.Sort(described)
	if served := slices.Sorted(slices.Values(api.ListOperations())); !slices.Equal(described, served) {
		t.Errorf("openapi.yaml describes %q, the server has %q", described, served)
	}
}

func TestOpenAPIListsEveryField(t *testing.T) {
	type evidenceRecords = roundrecord.Evidence
	// wire.EvidenceList hides the records.
	type EvidenceList struct {
		Evidence []evidenceRecords `json:"evidence"`
	}
	for _, document := range []any{wire.BatchResponse{}, wire.Lookup{}, wire.Round{}, wire.Amendments{}, wire.Status{}, EvidenceList{}} {
		goType := reflect.TypeOf(document)
		compareSchema(t, goType.Name(), goType, loadDescription().Components.Schemas[goType.Name()].Value)
	}
}

// compareSchema checks that schema has exactly the JSON fields of goType, recursively.
func compareSchema(t *testing.T, path string, goType reflect.Type, schema *openapi3.Schema) {
	if goType.Kind() == reflect.Pointer {
		goType = goType.Elem()
	}
	if _, isText := goType.MethodByName("MarshalText"); isText || goType.Kind() == reflect.String {
		if !schema.Type.Is("string") {
			t.Errorf("%s: type %v, expected string", path, schema.Type)
		}
	} else if goType.Kind() == reflect.Slice {
		compareSchema(t, path, goType.Elem(), schema.Items.Value)
	} else if goType.Kind() == reflect.Struct {
		properties := openapi3.Schemas{}
		maps.Copy(properties, schema.Properties)
		for _, part := range schema.AllOf {
			maps.Copy(properties, part.Value.Properties)
		}
		for _, field := range reflect.VisibleFields(goType) {
			name, option, _ := strings.Cut(field.Tag.Get("json"), ",")
			if option == "string" {
				field.Type = reflect.TypeFor[string]()
			}
			if properties[name] != nil {
				compareSchema(t, path+"."+name, field.Type, properties[name].Value)
				delete(properties, name)
			} else if !field.Anonymous {
				t.Errorf("%s.%s is missing from openapi.yaml", path, name)
			}
		}
		for name := range properties {
			t.Errorf("%s.%s is only in openapi.yaml", path, name)
		}
	}
}
