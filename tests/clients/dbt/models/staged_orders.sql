select id, customer, total, changed from {{ source('raw', 'orders') }}
