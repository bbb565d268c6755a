sources:
  - name: raw
    schema: public
    tables: [{name: orders}]
models:
  - name: revenue
    description: What each customer has paid
    columns:
      - name: name
        description: The customer's
        data_tests:
          - accepted_values: {arguments: {values: [north, south]}}
  - name: latest_orders
    columns:
      - name: id
        data_tests: [unique, not_null]
      - name: customer
        data_tests:
          - relationships: {arguments: {to: "ref('customers')", field: id}}
